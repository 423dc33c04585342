package rpc

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A window is leastWindowBytes, which the queues on most paths can hold, and what
	// windowBytesPerS adds in a round trip, so that a distant host is not held back.
	leastWindowBytes = 2 << 20
	windowBytesPerS  = 250 << 20
	// Room is taken in pieces. An answer gets up to piecesPerTurn before it joins the line
	// again: it then neither holds up short answers for long, nor starves among hundreds of them.
	pieceBytes    = 128 << 10
	piecesPerTurn = 8
	// Writes of up to freeBytes, which most calls end with, never wait.
	freeBytes = 4 << 10
	// No event tells of an acknowledgement, so a writer that finds no room looks this often.
	lookEvery = time.Millisecond
	// Bytes that have been on their way for lostAfter are in no queue, and count no more.
	lostAfter = 100 * time.Millisecond
	// maxLineWait bounds how long a write is deaf to Close and to deadlines.
	maxLineWait = time.Second
)

// window bounds the bytes that are on their way from one port to one host.
//
// TCP does that for each connection, but lets each have ten packets however full the link is,
// and a caller has a connection for every call. So hundreds of answers at once overflow the
// link's queue, and keep it overflowing. Then every call on it loses packets, and
// waits for timers that double. With a window the answers wait here, in order, and lose nothing.
type window struct {
	conns int // Guarded by windows.mu.

	line      chan struct{} // Held, by sending, by the first of those who wait for a turn.
	turn      chan struct{} // Held, by sending, to use the fields below. Up to piecesPerTurn wait for it.
	flights   map[*windowed]flight
	bytes     int           // Of all flights.
	roundTrip time.Duration // The shortest seen, which is that of empty queues.
}

// flight is what one connection may have on its way.
type flight struct {
	bytes int
	sent  time.Time // The last of them.
}

// progress is what the kernel knows of the bytes that a socket was given.
type progress struct {
	acked     int64
	room      int           // How many more the peer will take.
	roundTrip time.Duration // The shortest.
}

// take waits for room for n more bytes of c's.
func (w *window) take(c *windowed, n int) {
	if c.pieces.Add(1)%piecesPerTurn == 1 {
		select {
		case w.line <- struct{}{}:
			defer func() { <-w.line }()
		case <-time.After(maxLineWait):
			c.written.Add(int64(n))
			return
		}
	}
	w.turn <- struct{}{}
	for !w.makeRoom(n) {
		time.Sleep(lookEvery)
	}
	w.flights[c] = flight{w.flights[c].bytes + n, time.Now()}
	w.bytes += n
	c.written.Add(int64(n))
	<-w.turn
}

// makeRoom asks after no more flights than it must.
func (w *window) makeRoom(n int) bool {
	fits := func() bool { return w.bytes+n <= leastWindowBytes+int(w.roundTrip.Seconds()*windowBytesPerS) }
	if fits() {
		return true
	}
	for c, f := range w.flights {
		w.bytes -= f.bytes
		if f.bytes = 0; time.Since(f.sent) < lostAfter {
			p := c.progress()
			f.bytes = min(int(c.written.Load()-p.acked), p.room) // The rest waits for a slow reader.
			if p.roundTrip > 0 && (w.roundTrip == 0 || p.roundTrip < w.roundTrip) {
				w.roundTrip = p.roundTrip
			}
		}
		if f.bytes > 0 {
			w.flights[c], w.bytes = f, w.bytes+f.bytes
		} else {
			delete(w.flights, c)
		}
		if fits() {
			return true
		}
	}
	return false
}

// windows are those of one port. The zero value is ready.
type windows struct {
	mu     sync.Mutex
	byHost map[netip.Addr]*window // Only those with connections.
}

// join returns a connection whose writes keep within its host's window.
func (ws *windows) join(c net.Conn, host netip.Addr, progress func() progress) net.Conn {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byHost == nil {
		ws.byHost = map[netip.Addr]*window{}
	}
	w := ws.byHost[host]
	if w == nil {
		w = &window{line: make(chan struct{}, 1), turn: make(chan struct{}, 1), flights: map[*windowed]flight{}}
		ws.byHost[host] = w
	}
	w.conns++
	return &windowed{Conn: c, window: w, progress: progress, leave: sync.OnceFunc(func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if w.conns--; w.conns == 0 {
			delete(ws.byHost, host)
		}
	})}
}

type windowed struct {
	net.Conn
	window   *window
	progress func() progress // Zero if the kernel does not say.
	leave    func()
	written  atomic.Int64
	pieces   atomic.Int64 // Since the last Read, and so of one answer. TLS cuts that into several writes.
}

func (c *windowed) Close() error {
	c.leave()
	return c.Conn.Close()
}

func (c *windowed) Read(p []byte) (int, error) {
	c.pieces.Store(0)
	return c.Conn.Read(p)
}

func (c *windowed) Write(p []byte) (int, error) {
	if len(p) <= freeBytes {
		c.written.Add(int64(len(p)))
		return c.Conn.Write(p)
	}
	if err := c.WriteParts([][]byte{p}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// TryWrite writes what can be without waiting, and returns how much that is.
func (c *windowed) TryWrite(p []byte) (sent int) {
	if socket, ok := c.Conn.(interface{ TryWrite([]byte) int }); ok && len(p) <= freeBytes {
		sent = socket.TryWrite(p)
		c.written.Add(int64(sent))
	}
	return sent
}

func (c *windowed) WriteParts(parts [][]byte) error {
	for left := sizeOf(parts); left > 0; {
		n := left
		if n >= 2*pieceBytes {
			n = pieceBytes
		}
		var piece [][]byte
		piece, parts = cut(parts, n)
		c.window.take(c, n)
		if err := writeParts(c.Conn, piece); err != nil {
			return err
		}
		left -= n
	}
	return nil
}

// cut returns the first n bytes of the parts, and the others. It changes parts.
func cut(parts [][]byte, n int) (first, rest [][]byte) {
	i := 0
	for ; n > len(parts[i]); i++ {
		n -= len(parts[i])
	}
	first = append(parts[:i:i], parts[i][:n])
	parts[i] = parts[i][n:]
	return first, parts[i:]
}
