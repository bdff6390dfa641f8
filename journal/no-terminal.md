# Cards, shifts and pedals on the page

Area: screens. Status: decided.

A card could be given only in a terminal, and talk needed a window with the focus.

| Decision | Chosen | Against | Why |
| --- | --- | --- | --- |
| Becoming somebody else | The peer hangs up, and the process starts afresh | Swapping the identity in a running peer | The identity is in every link, call and log. A new process also keeps none of the last person's keys or texts in memory |
| Reading a QR code | A library ([now `rxing`](checks-that-fail-by-chance.md#the-camera)), in a process of its own | In the peer; the browser's `BarcodeDetector` | A release aborts on a panic, and a strange picture must not end a call. Desktop browsers mostly lack the detector |
| Finding the peer again | The same port, and a key for each run that the page derives from a secret that it never shows | Keeping the key | While the peer is down anybody can take the port, and the page shows its key to whoever is there. If the port has gone, the secret is replaced too |
| Buttons | The system's input devices | The desktop's global shortcuts | Those differ with each desktop, and cannot tell that a pedal has been unplugged |
| The alert button | Held for 0.7 s | At once | A shoulder microphone gets bumped |

None of the alternatives was built. The test's pedal is a pipe in a private `/dev`, since the test machine has no `uinput`. The code for Windows's raw input compiles, and has met no key.
