# A standby marks its broker

## Problem

An MQTT standby waited while any bridge signed for its session's name and its broker's address. Sites that each have `localhost:1883`, or `mosquitto:1883` in a container, share both.
The second site's bridge then never subscribed, and its broker dropped every message ([B1110](bugs/3110-b1110-another-sites-bridge-ended-this-one.md)).
MQTT gives a broker no identity, and to ask for the session is to take it. [1120](1120-one-mqtt-session-for-a-topic.md) had put a second session aside untried, since some brokers make the user name the client ID.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Add the host, or the resolved address | A standby behind a local proxy would fight its holder, and two sites can have one private address. |
| A standby takes the session once, and the loser waits | Each start of a standby costs a redelivery. Two brokers that restart together, as after a power cut, look like one. |
| The same, with a random filter in the session, which an UNSUBACK shows | It is proof, but needs the takeover, and the right to subscribe to that filter. |
| Watch the topics at QoS 0, and compare with the trail | The first messages are lost before there is a verdict. |
| The holder leaves an empty session, and standbys ask for it | To ask creates it. Two standbys at another broker, or one that is killed while it asks, then see a false one, and wait for ever. Every bridge would need a second client ID, even with no standby. |
| The standby leaves an empty session, and holders take it | Chosen. |

## Choice

The standby leaves a mark, and stores its name in the table of sessions. A holder takes the mark with a Session Expiry Interval of zero, so that even a search that is cut short leaves nothing.
It signs for each standby whose mark it found. A standby takes over when those signs stop, or when the address's do. Every mistake so leads to a takeover, which the fence makes harmless, and none to a wait.

- At a broker that ignores client IDs, an interval of zero would end the real session. So both sides first ask for a name that nobody has, with no expiry. If that is present, they go no further.
- A holder that is still searching signs too, for up to 30 s. Otherwise two bridges on a slow link would take the session from each other for ever.
- A standby reports its start only once it has a holder or has subscribed, since users take that line to mean that messages are kept.

It costs about 300 lines, and one more read every 2 s for each bridge. A standby and each holder make two short connections for each mark: every 5 minutes, and whenever a bridge of that name connects.
A first bridge at a further broker with a known address subscribes 6 to 8 s after it is started. Only mosquitto 2.0.11 was run.

## Wrong guesses

- That a standby could count a new holder's claim as a sign. A site whose link flaps would hold all others' standbys off. So there is a second, longer count, which only a found mark resets.
- That only the start was wrong. A true standby also never took over from its dead holder while another site signed for the address.
- That a holder may ask again about each mark. Where client IDs are ignored each question ends its own connection, and each new connection brings a new mark (B1296).
- That a refusal is of the client ID. mosquitto gives the same code for a wrong password (B1297).
