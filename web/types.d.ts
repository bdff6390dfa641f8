// The page's own types, and those of its settings. The rest are generated, in scene.d.ts.

import type { Banner, Gesture } from "./scene.js";

/** A card as the page draws it. Some are its own. */
export interface ShownCard extends Banner {
  id: string;
  choices: { verb: string; act: () => void }[];
}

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

export type Send = (act: Gesture) => void;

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
