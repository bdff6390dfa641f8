// What the peer and the page say to each other. The peer's side is in src/screen.

export interface Scene {
  me: string;
  button: TalkButton;
  alarm: string | null;
  notes: Notes;
  orders: Orders;
  may_watch: boolean;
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
  call: string | null;
}

export interface TeamBoard {
  totals: string;
  teams: (Banner & { id: string })[];
}

export interface Orders {
  waiting: Card[];
  may_send: boolean;
  standing: StandingOrder[];
}

export interface StandingOrder {
  id: string;
  heading: string;
  text: string;
  count: string;
  teams: { id: string; mood: Banner["mood"]; detail: string }[];
  more: string;
}

export type OrderRequest =
  | { send: { text: string; to: string[]; replaces: string[] | null } }
  | { cancel: { names: string[]; source: null } };

export interface Desk {
  channels: Tile[];
  missed: { callsign: string; text: string }[];
}

export interface Level {
  muted: boolean;
  volume: number;
  ear: "both" | "left" | "right";
}

export interface Tile extends Level {
  name: string;
  mood: Banner["mood"];
  state: string;
  place: "out" | "refused" | "waiting" | "in";
  call: string | null;
  speaking: boolean;
  chosen: boolean;
  also: boolean;
  note: string;
  heard: string | null;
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
  aside: boolean;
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
  holder: string | null;
  vouched_by: string | null;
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

export interface Notes {
  cards: Card[];
  boards: Board[];
  device: string;
  raised: boolean | null;
  sharing: boolean;
  position: string;
  wants_fix: boolean;
}

export interface Card extends Banner {
  id: string;
  call: string;
  choices: { verb: string; request: NoteRequest }[];
}

/** A card as the page draws it. Some are its own. */
export interface ShownCard extends Banner {
  id: string;
  choices: { verb: string; act: () => void }[];
}

export interface Board {
  call: string;
  origin: string;
  name: string;
  texts: (Row & { text: string; mine: boolean; read: boolean; again: boolean })[];
  unread: number;
  earlier: string | null;
  talks: (Row & { number: number; mine: boolean; playing: boolean })[];
  roll: string | null;
  missing: Row[];
  unaware: Row[];
  places: Row[];
}

export interface Row {
  id: string;
  who: string;
  detail: string;
}

export interface Position {
  latitude: number;
  longitude: number;
  height: number | null;
  accuracy: number | null;
  age: number;
}

// The page only passes on the requests that a card brings.
export type NoteRequest =
  | "alert"
  | "cancel_alert"
  | "roll_call"
  | "end_roll_call"
  | "stop_replay"
  | { text: string }
  | { text_again: string }
  | { read: string }
  | { alert_saying: string }
  | { acknowledge: string }
  | { replay: number }
  | { say_again: number }
  | { share: { on: boolean } }
  | { fix: Position };

export interface Invitation {
  call: string;
  ticket: string;
  modules: boolean[][];
}

export type Word =
  | { receipt: { socket: number; done: number } }
  | { scene: Scene }
  | { invitation: Invitation }
  | { board: TeamBoard }
  | { problem: string };

export type Order = "urgent" | "invite" | "leave" | "regroup" | { expel: string };

export type Act =
  | { on: [string, "press" | "open"] }
  | "release"
  | "mute"
  | "start"
  | "board"
  | "stop_watching"
  | { ticket: string }
  | { choose: string }
  | { also: [call: string, isOn: boolean] }
  | { listen: [channel: string, Partial<Level>] }
  | { vote: { number: number; yes: boolean } }
  | { join: string }
  | { open_channel: string }
  | { ring: string }
  | { dial: "clear_missed" | { answer: number } | { decline: number } }
  | { note: [call: string | null, NoteRequest] }
  | { orders: [OrderRequest, voice: string | null] }
  | { order: [call: string, Order] };

/** The peer's side of these is in the program's src/settings. */
export interface Settings {
  shift: "begin" | "end" | null;
  deputy: boolean;
  /** Whether a deputy can be asked for a card, and the one that is offered. */
  walk_in: { offer: { id: string; words: string } | null } | null;
  handsets: { id: string; name: string; paired: boolean }[] | null;
  buttons: (Record<Role, { words: string; chosen: boolean }> & { trouble: string | null }) | null;
}

export type Role = "talk" | "alert";

export interface Pairing {
  id: string;
  name: string;
  certificate: { address: string; modules: boolean[][] };
  fingerprint: string;
  page: { address: string; modules: boolean[][] };
}

export interface PlanWords {
  done: string;
  overview: string;
}

export type DeputyAct =
  | "show"
  | { sheet: [text: string, only: boolean] }
  | {
      sign:
        | { place: { who: string; on: string[]; off: string[] }[] }
        | { revoke: string }
        | { close: string[] }
        | { enrol: { code: string; name: string; callsign: string | null; on: string[] } };
    };

export type SettingsWord =
  | { plan: PlanWords }
  | { code: { text: string; modules: boolean[][] } }
  | { state: Settings; lasting: string | null }
  | { scanned: Scanned }
  | { problem: string }
  | { loss: string }
  | { may_end_shift: true }
  | { pairing: Pairing }
  | { restarting: boolean };

export type SettingsAct =
  | { card: string }
  | { deputy: DeputyAct }
  | "show_code"
  | "hide_code"
  | { take_offer: string }
  | { anyway: [SettingsAct, string] }
  | "may_end_shift"
  | "end_shift"
  | "stop_picking"
  | { add_handset: string }
  | { pair: string }
  | { remove_handset: string }
  | { pick_button: Role }
  | { forget_button: Role };

export type Send = (act: Act) => void;

// TypeScript's libraries leave out the globals of an audio worklet.
declare global {
  const sampleRate: number;
  class AudioWorkletProcessor {
    readonly port: MessagePort;
  }
  function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
}

/** What a picture held. It has a text only if it has exactly one code. */
export interface Scanned {
  text: string | null;
  several: boolean;
}
