package mqtt

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge"
)

func TestAnAnswerToAnEarlierPingProvesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, broker := net.Pipe()
		defer func() { _ = near.Close() }()
		var silent atomic.Bool
		go func() {
			for ping := make([]byte, 2); ; {
				if _, err := io.ReadFull(broker, ping); err != nil {
					return
				} else if !silent.Load() {
					_, _ = new(packets.Pingresp).WriteTo(broker)
				}
			}
		}()
		c := &conn{Conn: near, in: bufio.NewReader(near), pingEvery: pingEvery}
		go c.keepPinging(t.Context())
		go func() { _ = new(Source).read(t.Context(), c, false) }()
		time.Sleep(5*pingEvery + time.Second)
		testkit.Equal(t, "whether a live connection answers", c.Probe(t.Context()), bridge.Alive)
		silent.Store(true)
		testkit.Equal(t, "whether a silent one does", c.Probe(t.Context()), bridge.Gone)
	})
}

// The second stamp is drawn five minutes into the connection. A message with it spends the first, and the one from before the connection.
func TestAStampIsSpentByAMessageWithTheCurrentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, broker := net.Pipe()
		defer func() { _ = near.Close() }()
		c, s := &conn{Conn: near, stamps: new(stamps)}, &Source{Options: Options{Filters: []string{"fleet/+"}}}
		go func() {
			s.subscribe(c)
			s.keepStamping(t.Context(), c)
		}()
		subscribed := func() bridge.Stamp {
			packet, err := packets.ReadPacket(broker)
			testkit.Check(t, err)
			return bridge.Stamp(*packet.Content.(*packets.Subscribe).Properties.SubscriptionIdentifier)
		}
		spends := func(stamp bridge.Stamp) string {
			var d bridge.Delivery
			c.stamps.describe(stamp, &d)
			return fmt.Sprint(d.Spends)
		}
		const inherited bridge.Stamp = maxStamp + 1
		began, first, second := time.Now(), subscribed(), subscribed()
		testkit.Equal(t, "the time between stamps", time.Since(began), stampEvery)
		testkit.Equal(t, "what a backlog spends", spends(inherited)+spends(first), "[][]")
		testkit.Equal(t, "what the current stamp spends", spends(second), fmt.Sprint([]bridge.Stamp{inherited, first}))
		testkit.Equal(t, "what its next message spends", spends(second), "[]")
	})
}

// This broker takes the lowest packet ID that is free. Each connection lists its packets, with a + for a duplicate.
func TestOnlyADuplicateOfAnUnacknowledgedPacketIsLeftOut(t *testing.T) {
	s := &Source{batches: make(chan bridge.Batch), noteStarted: func() {}}
	connect := func(acknowledged bool, sent ...string) (given string) {
		near, broker := net.Pipe()
		ended := make(chan error)
		go func() { ended <- s.read(t.Context(), &conn{Conn: near, in: bufio.NewReader(near)}, true) }()
		go func() { _, _ = io.Copy(io.Discard, broker) }()
		for _, text := range sent {
			var whole bytes.Buffer
			p := &packets.Publish{Topic: "t", QoS: 1, PacketID: uint16(text[0]), Payload: []byte(text[1:2]), Duplicate: len(text) > 2}
			_, _ = p.WriteTo(&whole)
			_, _ = broker.Write(whole.Bytes())
			batch := <-s.batches
			for _, m := range batch.Messages {
				given += string(m.Value)
			}
			if acknowledged {
				batch.Ack()
			}
		}
		_ = broker.Close()
		if err := <-ended; err == nil {
			t.Error("the connection has ended without a reason")
		}
		return given
	}
	testkit.Equal(t, "new messages", connect(true, "1a", "2b"), "ab")
	testkit.Equal(t, "messages whose IDs were free again", connect(false, "1a+", "2c", "3d"), "acd")
	testkit.Equal(t, "some of the duplicates", connect(false, "1a+"), "")
	testkit.Equal(t, "all of them", connect(true, "1a+", "2c+", "3d+"), "")
	testkit.Equal(t, "a message whose ID was free again", connect(false, "1a+", "2b"), "ab")
	testkit.Equal(t, "those of a broker that has gone back", connect(false, "1x+", "2b"), "xb")
	testkit.Equal(t, "those after one whose acknowledgement was lost", connect(false, "3d+", "1x+", "2b+"), "dxb")
}

// B1110. The broker has sent a backlog ahead of its answer, and the bridge takes none of it.
func TestBugAFullBridgeHearsTheAnswerToItsPing(t *testing.T) {
	for name, c := range map[string]struct {
		messages, bytes int
		hangsUp         bool
		want            bridge.Liveness
	}{
		"the broker answers":       {5000, 200, false, bridge.Alive},
		"the broker hangs up":      {5000, 200, true, bridge.Gone},
		"the backlog is too large": {maxAheadBytes>>20 + 3, 1 << 20, false, bridge.Unsure},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, broker := net.Pipe()
			defer func() { _ = near.Close() }()
			go func() { _, _ = io.Copy(io.Discard, broker) }()
			go func() {
				for i := range c.messages {
					_, _ = (&packets.Publish{Topic: fmt.Sprint(i), QoS: 1, PacketID: uint16(i + 1), Payload: make([]byte, c.bytes)}).WriteTo(broker)
				}
				if !c.hangsUp {
					_, _ = new(packets.Pingresp).WriteTo(broker)
				}
				_ = broker.Close()
			}()
			s, link := &Source{batches: make(chan bridge.Batch), noteStarted: func() {}}, &conn{Conn: near, in: bufio.NewReader(near), asked: notify.NewSignal()}
			go func() { _ = s.read(t.Context(), link, false) }()
			synctest.Wait()
			began := time.Now()
			testkit.Equal(t, "what a probe finds if "+name, link.Probe(t.Context()), c.want)
			testkit.Equal(t, "whether it has timed out", time.Since(began) >= connectTimeout, false)
			for next := 0; next < c.messages; {
				for _, m := range (<-s.batches).Messages {
					testkit.Equal(t, "the next message", m.Topic, fmt.Sprint(next))
					next++
				}
			}
			time.Sleep(time.Second)
		})
	}
}

// B1111.
func TestBugAStampThatIsOvertakenIsRevived(t *testing.T) {
	var s stamps
	const backlog bridge.Stamp = maxStamp + 1
	describe := func(stamp bridge.Stamp) string {
		var d bridge.Delivery
		s.describe(stamp, &d)
		return fmt.Sprint(len(d.Spends), d.Revives)
	}
	live := bridge.Stamp(s.draw())
	got := []string{describe(backlog), describe(live), describe(backlog), describe(live), describe(backlog), describe(bridge.Stamp(s.draw()))}
	testkit.Equal(t, "what each spends and revives", fmt.Sprint(got), "[0 false 1 false 0 true 0 false 0 false 2 false]")
}

// B1291.
func TestOnlyAGapInPacketIDsThatCountUpShowsADrop(t *testing.T) {
	for name, c := range map[string]struct {
		first, count int
		then         uint16
		skips        bool
	}{
		"the next":                        {1, 1000, 1001, false},
		"one at QoS 0":                    {1, 1000, 0, false},
		"a count that passes the highest": {65000, 1000, 465, false},
		"the lowest that is free":         {1, 1000, 1, false},
		"few in a row":                    {1, 3, 900, false},
		"a gap of one":                    {1, 1000, 1002, true},
		"a gap of over half the numbers":  {20000, 1000, 15000, true},
	} {
		var n numbering
		for i := range c.count {
			id := uint16((c.first+i-1)%65535 + 1)
			testkit.Equal(t, "a gap before "+name, n.skips(id), false)
			n.distinct(id)
		}
		testkit.Equal(t, name, n.skips(c.then), c.skips)
	}
}
