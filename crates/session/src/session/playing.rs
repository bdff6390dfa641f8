//! Each frame that the peer plays.

use muster_node::{BranchId, Context, DeviceId, Frame};

use super::Session;

impl Session {
    /// Takes what [`muster_node::Action::Play`] holds.
    pub fn play(&mut self, cx: &mut Context, id: BranchId, speaker: DeviceId, frame: &Frame) {
        let Some(id) = self.call_of(id.call_id()) else { return };
        if self.log.is_some() {
            let seated_in = self.logged_call(cx, id, speaker);
            self.log_frame(cx, (id, seated_in), speaker, frame);
        }
        let known = self.calls[&id].speakers.knows(&speaker);
        let view = (!known).then(|| self.calls.view_of(id, &speaker).cloned()).flatten();
        let Some(call) = self.calls.get_mut(&id) else { return };
        let is_urgent = call.speakers.play(cx.now, speaker, frame.sequence, view.as_deref());
        if call.is_played()
            && !self.sound_frame(cx, id, speaker, frame)
            && !self.is_silenced(cx, id)
        {
            self.pass_over(cx, id, speaker, frame.sequence);
        }
        if is_urgent {
            self.raise_alarm(cx, id, speaker, None);
        }
    }

    /// Gives it to the loudspeaker, if there is one. False if that passes it over.
    fn sound_frame(
        &mut self,
        cx: &Context,
        id: BranchId,
        speaker: DeviceId,
        frame: &Frame,
    ) -> bool {
        let Some(sound) = &self.sound else { return true };
        let kind = || {
            let view = self.calls.view_of(id, &speaker).map(|it| &**it);
            let mut views = view.into_iter().chain(cx.peer.heard_through(id, &speaker));
            views.find_map(|view| Some(view.seat(&speaker)?.kind))
        };
        let Some(gain) = sound.gain_for(&kind) else { return false };
        let mut route = self.route(id);
        route.gains = route.gains.map(|it| it * gain);
        let is_pressed = self.calls[&id].speakers.urgent(cx.now).any(|(it, _)| it == speaker);
        if is_pressed {
            sound.handle_urgent(speaker);
        }
        self.transmissions.hear((cx.now, &*self.host), id, speaker, frame, is_pressed);
        sound.handle_frame(cx.arrived_at, speaker, frame.clone(), route);
        is_pressed || route.gains != [0.0; 2]
    }
}
