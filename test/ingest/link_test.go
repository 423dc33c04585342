package ingest

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern/internal/base/testkit"
)

// link is another address of a broker.
type link struct {
	addr  string
	mu    sync.Mutex
	to    *mqttBroker
	conns []net.Conn
	users map[string]*mqttBroker // If it is not nil, it takes the place of to.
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
	to, hello := l.to, new(bytes.Buffer)
	if l.users != nil {
		if packet, err := packets.ReadPacket(io.TeeReader(near, hello)); err == nil {
			to = l.users[packet.Content.(*packets.Connect).Username]
		}
	}
	far, err := net.Dial("tcp", to.addr)
	if err != nil {
		_ = near.Close()
		return
	}
	_, _ = hello.WriteTo(far) // The copy fails too.
	l.conns = append(l.conns, near)
	for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
		go func() {
			_, _ = io.Copy(to, from)
			_ = to.Close()
		}()
	}
}

func (l *link) routeByUser(users map[string]*mqttBroker) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users = users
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
