# A CAP Update that came after its Cancel left its Alert standing

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes, on the change that lets a Cancel come first.

**How it showed.** An Alert, an Update that names it, and a Cancel that names the Update came as first, third and second. The Update was refused, and the evacuation stood.

**Cause.** A message that had been withdrawn was refused whole, with its own references.

**Fix.** It is sent as a cancel of what it names, and its words are dropped. It is refused only if that ends nothing.

**Test.** `an_update_that_comes_after_its_cancel_still_ends_what_it_names`.

**Cost.** None.
