package mqtt

import (
	"bufio"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern/internal/base/testkit"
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
