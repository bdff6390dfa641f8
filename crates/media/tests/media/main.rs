//! Media over real links on a seeded virtual network. The tests play the part of membership.

mod call;
mod chatter;
mod companions;
mod forwarding;
mod frames;
mod key_switch;
mod multicast;
mod network;
mod shut_out;
mod trees;
