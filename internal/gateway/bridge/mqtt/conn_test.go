package mqtt

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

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
		testkit.Equal(t, "whether a live connection answers", c.Answers(t.Context()), true)
		silent.Store(true)
		testkit.Equal(t, "whether a silent one does", c.Answers(t.Context()), false)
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
