package mqtt

// A broker may not use a packet ID again until it has been acknowledged. So if a connection ends before the bridge has acknowledged a message,
// a later one's duplicate of that packet is certainly the same message. The bridge has it already, and need only acknowledge it in its turn.

import (
	"hash/maphash"
	"sync"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern/internal/gateway/bridge"
)

var fingerprintSeed = maphash.MakeSeed()

// fingerprint tells a packet at QoS 1 from the others that are unacknowledged, even at a broker that has gone back.
type fingerprint struct {
	packetID     uint16
	stamp        bridge.Stamp
	topic, value uint64         // Hashes.
	tenure       *bridge.Tenure // The bridge gives up the messages of one that has ended.
}

func fingerprintOf(p *packets.Publish, m *bridge.Message) fingerprint {
	return fingerprint{p.PacketID, m.Delivery.Stamp, maphash.String(fingerprintSeed, p.Topic), maphash.Bytes(fingerprintSeed, p.Payload), m.Tenure}
}

// unacked is the packets that a connection has given to the bridge and has not begun to acknowledge, in order.
type unacked struct {
	mu      sync.Mutex
	packets []fingerprint
}

func (u *unacked) add(some []fingerprint) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.packets = append(u.packets, some...)
}

func (u *unacked) dropFirst(n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.packets = u.packets[n:]
}

// held is the packets that earlier connections have left unacknowledged, and that have yet to come again.
type held map[fingerprint]bool

// with adds those of a connection that is closed.
func (h held) with(u *unacked) held {
	u.mu.Lock()
	defer u.mu.Unlock()
	if h == nil {
		h = held{}
	}
	for _, packet := range u.packets {
		h[packet] = true
	}
	return h
}
