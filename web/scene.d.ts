// What the peer and the page say to each other. The peer's side is in src/screen.

export interface Scene {
  me: string;
  button: TalkButton;
  calls: Call[];
  notices: string[];
  ending: Banner | null;
}

export interface Banner {
  mood: "calm" | "good" | "doubtful" | "bad";
  headline: string;
  detail: string;
}

export interface TalkButton extends Banner {
  state: "muted" | "pressed" | "open" | "unattended" | "missing" | "useless";
}

export interface Call {
  id: string;
  name: string;
  chosen: boolean;
  banner: Banner;
  people: Person[];
  questions: Ask[];
  regroup: string | null;
  seated: boolean;
  safety_codes: { view: number; code: string }[];
}

export interface Person {
  id: string;
  name: string;
  marks: string[];
  me: boolean;
  speaking: boolean;
  away: boolean;
}

export interface Ask {
  id: string;
  question: string;
  tally: string;
  answerable: boolean;
}

export interface Invitation {
  ticket: string;
  modules: boolean[][];
}

export type Word = { scene: Scene } | { invitation: Invitation } | { problem: string };

export type Order =
  "invite" | "leave" | "regroup" | { expel: string } | { vote: { yes: boolean; about: string } };

export type Act =
  "press" | "release" | "open" | "mute" | { choose: string } | { order: [call: string, Order] };

export type Send = (act: Act) => void;

// TypeScript's libraries leave out the globals of an audio worklet.
declare global {
  class AudioWorkletProcessor {
    readonly port: MessagePort;
  }
  function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
}
