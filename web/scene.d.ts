// What the peer and the page say to each other. The peer's side is in src/screen.

export interface Scene {
  me: string;
  button: TalkButton;
  alarm: string | null;
  desk: Desk | null;
  ring: Ring | null;
  standby: Banner | null;
  calls: Call[];
  sound: boolean;
  notices: string[];
  ending: Banner | null;
}

export interface Banner {
  mood: "calm" | "good" | "doubtful" | "bad";
  headline: string;
  detail: string;
}

export interface TalkButton extends Banner {
  state: "muted" | "pressed" | "open" | "unattended" | "missing" | "waiting" | "useless";
  urgent: boolean;
}

export interface Desk {
  channels: Tile[];
  missed: { callsign: string; text: string }[];
}

export interface Tile {
  name: string;
  mood: Banner["mood"];
  state: string;
  place: "out" | "refused" | "waiting" | "in";
  call: string | null;
  speaking: boolean;
  chosen: boolean;
}

export interface Ring extends Banner {
  id: number;
  answerable: boolean;
  refusal: string;
}

export interface Call {
  id: string;
  name: string;
  chosen: boolean;
  banner: Banner;
  people: Person[];
  questions: Ask[];
  regroup: string | null;
  side: string | null;
  leaving: { verb: string; detail: string };
  folded: boolean;
  seated: boolean;
  ticket_round: number;
  safety_codes: { view: number; code: string }[];
}

export interface Person {
  id: string;
  name: string;
  cited: string;
  spelling: string;
  callsign: string | null;
  marks: string[];
  me: boolean;
  speaking: boolean;
  urgent: boolean;
  away: boolean;
}

export interface Ask {
  number: number;
  question: string;
  tally: string;
  answerable: boolean;
}

export interface Invitation {
  call: string;
  ticket: string;
  modules: boolean[][];
}

export type Word = { scene: Scene } | { invitation: Invitation } | { problem: string };

export type Order = "urgent" | "invite" | "leave" | "regroup" | { expel: string };

export type Act =
  | "press"
  | "release"
  | "open"
  | "mute"
  | "start"
  | { ticket: string }
  | { choose: string }
  | { vote: { number: number; yes: boolean } }
  | { join: string }
  | { open_channel: string }
  | { ring: string }
  | { dial: "clear_missed" | { answer: number } | { decline: number } }
  | { order: [call: string, Order] };

export type Send = (act: Act) => void;

// TypeScript's libraries leave out the globals of an audio worklet.
declare global {
  const sampleRate: number;
  class AudioWorkletProcessor {
    readonly port: MessagePort;
  }
  function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
}
