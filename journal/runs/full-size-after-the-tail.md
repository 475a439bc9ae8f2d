# The large load at full size, once small skips are gone

### 7. Do readers stop skipping, and are results sooner?

**Questions.** With the changes that [the first six runs](full-size-on-the-new-path.md) asked for, are bursts exact and on time? What do a reader's, a merger's and a zone's deaths cost? Do gateways keep up? Does a large heap that is touched beforehand help a merger?
