package ingest

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// link is another address of a broker.
type link struct {
	addr  string
	mu    sync.Mutex
	to    *mqttBroker
	conns []net.Conn
}

func newLink(t *testing.T, to *mqttBroker) *link {
	l := &link{addr: testkit.Addr(t), to: to}
	listener, err := net.Listen("tcp", l.addr)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			l.carry(near)
		}
	}()
	return l
}

func (l *link) carry(near net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	far, err := net.Dial("tcp", l.to.addr)
	if err != nil {
		_ = near.Close()
		return
	}
	l.conns = append(l.conns, near)
	for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
		go func() {
			_, _ = io.Copy(to, from)
			_ = to.Close()
		}()
	}
}

// reset ends all connections, and leads the next to a broker.
func (l *link) reset(to *mqttBroker) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.to, l.conns = to, nil
}

func (l *link) command(flags string) string {
	return "ingest mqtt readings --key {device}#{time} --broker tcp://" + l.addr + " " + flags
}

// B481.
func TestBugABridgeOutlastsALinkThatKeepsFailing(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	flapping := newLink(t, mosquitto)
	b := r.bridge("%s", flapping.command("--topic fleet/+"))
	for i := range 8 {
		b.until("it connects", func() bool { return strings.Count(b.output(), "connected to the MQTT broker") > i })
		time.Sleep(100 * time.Millisecond)
		flapping.reset(mosquitto)
	}
	r.send(mosquitto.publisher(), "truck", 1, "x")
	b.until("it writes", func() bool { return r.having("x") == 1 })
}
