package admission

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"

	"github.com/terntables/tern/internal/base/errs"
)

// A request that the network has held up looks like a new one. But its caller, if it has given up, has sent a cancellation, and
// that comes before its answer to any later PING. gRPC has no way to send one, so we put it between gRPC's frames.
const (
	pingPatience = 30 * time.Second
	pingBytes    = 8
	pingMark     = 0x7465726e // The first half of our pings. The second counts them.
	// aheadOfPingBytes is what a caller may have queued before its answer. One that takes longer than those has stalled.
	aheadOfPingBytes = 8 << 20
)

type callKey struct{}

// CallerWaits returns nil if the caller of a gateway's call, or a proxy that speaks for it, has not given the call up before now.
func CallerWaits(ctx context.Context) error {
	if c, ok := ctx.Value(callKey{}).(*call); ok { // It holds room for its request meanwhile.
		c.caller.Await(aheadOfPingBytes)
		defer c.caller.Arrived()
	}
	return pingCaller(ctx)
}

func pingCaller(ctx context.Context) error {
	p, _ := peer.FromContext(ctx)
	ctx, cancel := context.WithTimeout(ctx, pingPatience)
	defer cancel()
	select {
	case <-p.Addr.(remote).connection.pinger.ping():
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return errs.New(errs.Unreachable, "not sent: the caller may have given the request up: %w", err)
	}
	return nil
}

// pinger lies directly beneath gRPC. It has one ping under way at most.
type pinger struct {
	net.Conn

	// Read's own.
	in    frames
	heard uint32 // The latest answer that gRPC has been given.

	writing sync.Mutex // Guards out.
	out     frames

	mu         sync.Mutex // Guards the fields below.
	number     uint32     // Of the latest ping.
	sent, next chan struct{}
	waking     bool // A goroutine is waiting to write.
}

// pinged returns what gRPC is to use in place of conn, which is c or leads to it.
func (c *connection) pinged(conn net.Conn) net.Conn {
	c.pinger = &pinger{Conn: newThrottle(conn, c), in: frames{skip: len(http2.ClientPreface)}}
	return c.pinger
}

// ping returns a channel that is closed when a ping that has yet to be sent is answered, and gRPC has acted on all that came before the answer.
func (p *pinger) ping() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next == nil {
		p.next = make(chan struct{})
	}
	p.sendSoon()
	return p.next
}

// sendSoon needs mu. It does not wait, since a write may do so for as long as the connection lasts.
func (p *pinger) sendSoon() {
	if p.waking || p.next == nil || p.sent != nil {
		return
	}
	p.waking = true
	go func() {
		p.writing.Lock()
		defer p.writing.Unlock()
		p.mu.Lock()
		p.waking = false
		p.mu.Unlock()
		_ = p.sendDue() // gRPC's next read or write fails too.
	}()
}

// sendDue needs writing. If gRPC is halfway through a frame, its next write tries again.
func (p *pinger) sendDue() error {
	if !p.out.between() {
		return nil
	}
	p.mu.Lock()
	if p.next == nil || p.sent != nil {
		p.mu.Unlock()
		return nil
	}
	p.number++
	p.sent, p.next = p.next, nil
	frame := []byte{0, 0, pingBytes, byte(http2.FramePing), 0, 0, 0, 0, 0}
	frame = binary.BigEndian.AppendUint64(frame, pingMark<<32|uint64(p.number))
	p.mu.Unlock()
	_, err := p.Conn.Write(frame)
	return err
}

func (p *pinger) Write(b []byte) (int, error) {
	p.writing.Lock()
	defer p.writing.Unlock()
	n, err := p.Conn.Write(b)
	if p.out.follow(b[:n]); err == nil {
		err = p.sendDue()
	}
	return n, err
}

// Read reports an answer only when gRPC comes back for more. It has then acted on every whole frame that it was given.
func (p *pinger) Read(b []byte) (int, error) {
	if p.heard != p.in.answer {
		p.heard = p.in.answer
		p.mu.Lock()
		if p.sent != nil && p.heard == p.number {
			close(p.sent)
			p.sent = nil
			p.sendSoon()
		}
		p.mu.Unlock()
	}
	n, err := p.Conn.Read(b)
	p.in.follow(b[:n])
	return n, err
}

// frames follows one direction of a connection.
type frames struct {
	head      [frameHeaderBytes + pingBytes]byte // The present frame's header, and its payload if it is a ping.
	have      int                                // Of head.
	skip      int                                // Bytes until the next frame.
	continued bool                               // The next frame must carry on with a list of headers.
	answer    uint32                             // The number of the latest of our pings to be answered.
}

func (f *frames) between() bool { return f.have == 0 && f.skip == 0 && !f.continued }

func (f *frames) follow(b []byte) { f.followWhile(b, func(http2.FrameHeader) bool { return true }) }

// followWhile shows ok each header. It stops before the end of one that is refused, and returns how many bytes it has followed.
func (f *frames) followWhile(b []byte, ok func(http2.FrameHeader) bool) int {
	all := len(b)
	for len(b) > 0 {
		if f.skip > 0 {
			n := min(f.skip, len(b))
			f.skip, b = f.skip-n, b[n:]
			continue
		}
		want := frameHeaderBytes
		if f.have >= frameHeaderBytes {
			want = len(f.head)
		}
		n := copy(f.head[f.have:want], b)
		if f.have+n == frameHeaderBytes && !ok(frameOf(f.head[:])) {
			break
		}
		if f.have, b = f.have+n, b[n:]; f.have < want {
			break
		}
		switch h := frameOf(f.head[:]); {
		case f.have == len(f.head):
			if payload := binary.BigEndian.Uint64(f.head[frameHeaderBytes:]); h.Flags.Has(http2.FlagPingAck) && payload>>32 == pingMark {
				f.answer = uint32(payload)
			}
			f.have = 0
		case h.Type != http2.FramePing || h.Length != pingBytes:
			f.have, f.skip = 0, int(h.Length)
			f.continued = (h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation) && !h.Flags.Has(http2.FlagHeadersEndHeaders)
		}
	}
	return all - len(b)
}
