package grpcconn

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// readBytes is how much comes from a socket at once.
const readBytes = 32 << 10

// past is a deadline that ends a read at once.
var past = time.Unix(1, 0)

// reader has what only the goroutine that reads needs.
type reader struct {
	*Conn
	framer   *http2.Framer
	decoder  *hpack.Decoder
	headers  headerBlock // Those that are being read.
	received uint32      // Bytes that are yet to be given back to the connection's window.
}

// Serve reads from the caller until the connection ends, and then calls Close. Once the caller has greeted it, it lifts the socket's deadline.
func (c *Conn) Serve() {
	defer c.Close()
	r := &reader{Conn: c}
	in := bufio.NewReaderSize(r, readBytes)
	r.framer = http2.NewFramer(nil, in)
	r.framer.SetReuseFrames()
	r.framer.SetMaxReadFrameSize(frameBytes)
	r.decoder = hpack.NewDecoder(tableBytes, r.headers.add)
	r.decoder.SetMaxStringLength(2 * maxBlockBytes) // No string of a block unpacks to more.

	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(in, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	err := c.socket.SetDeadline(time.Time{})
	for err == nil {
		err = r.readFrame()
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.mu.Lock()
		c.putNumbers(http2.FrameGoAway, 0, c.lastID, uint32(code))
		c.unlockAndFlush()
	}
}

func (r *reader) Read(p []byte) (int, error) {
	r.handler.CaughtUp()
	r.Flush()
	return r.socket.Read(p)
}

func (r *reader) readFrame() error {
	h, err := r.framer.ReadFrameHeader()
	if err == nil {
		err = r.awaitRoom(h)
	}
	if err == nil {
		err = r.handler.Frame(h)
	}
	if err != nil {
		return err
	}
	frame, err := r.framer.ReadFrameForHeader(h)
	if err == nil {
		err = r.act(frame)
	}
	if failure, ok := errors.AsType[http2.StreamError](err); ok && h.Type != http2.FrameHeaders { // Without those, HPACK's table is lost.
		r.mu.Lock()
		defer r.mu.Unlock()
		r.reset(failure.StreamID, failure.Code)
		return nil
	}
	return err
}

// awaitRoom keeps a frame waiting while the caller does not read what the earlier ones have brought it.
// Cancellations and data do not wait for refusals, since they bring none unless they are wrong.
func (r *reader) awaitRoom(h http2.FrameHeader) error {
	asks := h.Type == http2.FrameHeaders || (h.Type == http2.FrameSettings || h.Type == http2.FramePing) && !h.Flags.Has(http2.FlagPingAck)
	for waited := false; ; waited = true {
		r.mu.Lock()
		closed, full := r.closed, r.full() && (asks || r.unwritten.Bytes >= maxUnwrittenBytes)
		r.mu.Unlock()
		if closed {
			return io.ErrClosedPipe
		}
		if full != waited {
			r.handler.Throttled(full)
		}
		if !full {
			return nil
		}
		r.handler.CaughtUp()
		r.Flush()
		<-r.written
	}
}

func (r *reader) act(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		r.headers = headerBlock{id: f.StreamID, endsStream: f.StreamEnded()}
		return r.onHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.onHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch f := frame.(type) {
	case *http2.DataFrame:
		r.onData(f)
	case *http2.RSTStreamFrame:
		if s := r.streams[f.StreamID]; s != nil {
			s.cancel()
		}
	case *http2.PingFrame:
		r.onPing(f)
	case *http2.WindowUpdateFrame:
		return r.onWindowUpdate(f)
	case *http2.SettingsFrame:
		return r.onSettings(f)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (r *reader) onHeaders(fragment []byte, last bool) error {
	b := &r.headers
	first := b.encoded == 0
	if b.encoded += frameHeaderBytes + len(fragment); b.encoded > maxBlockBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if n := sizeUpdateBytes(fragment); first && n > 0 { // A block may begin with two, and the decoder takes one for each.
		if _, err := r.decoder.Write(fragment[:n]); err != nil || r.decoder.Close() != nil {
			return http2.ConnectionError(http2.ErrCodeCompression)
		}
		fragment = fragment[n:]
	}
	if _, err := r.decoder.Write(fragment); err != nil || last && r.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !last {
		return nil
	}
	s, err := r.open(b)
	if *b = (headerBlock{}); s != nil {
		r.handler.Begin(s)
	}
	return err
}

// sizeUpdateBytes returns the length of the change of HPACK's table size with which a fragment begins, or zero.
func sizeUpdateBytes(fragment []byte) int {
	const kind, sizeUpdate, prefix = 0xe0, 0x20, 0x1f
	if len(fragment) == 0 || fragment[0]&kind != sizeUpdate {
		return 0
	}
	if fragment[0]&prefix != prefix {
		return 1
	}
	if _, n := binary.Uvarint(fragment[1:]); n > 0 {
		return 1 + n
	}
	return 0
}

// open returns no stream if it has refused the call.
func (r *reader) open(b *headerBlock) (*Stream, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.id%2 == 0 || b.id <= r.lastID {
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	r.lastID = b.id
	switch {
	case b.size > MaxHeaderBytes:
		r.putReset(b.id, http2.ErrCodeFrameSize)
		return nil, nil
	case r.closed || r.refusing || len(r.streams) >= MaxCalls || r.handled >= maxHandled:
		r.putReset(b.id, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	s := &Stream{Header: b.Header, conn: r.Conn, id: b.id, allCame: b.endsStream, allowed: WindowBytes}
	r.streams[s.id] = s
	r.handled++
	if head, refusal := b.check(); refusal != nil {
		s.end(head, trailersOf(refusal), false)
		return nil, nil
	}
	return s, nil
}

// The rest need mu.

func (r *reader) reset(id uint32, code http2.ErrCode) {
	if s := r.streams[id]; s != nil {
		s.cancel()
		r.putReset(id, code)
	}
}

func (r *reader) onData(f *http2.DataFrame) {
	if r.received += f.Length; r.received >= connectionWindowBytes/4 {
		r.putNumbers(http2.FrameWindowUpdate, 0, r.received)
		r.received = 0
	}
	switch s := r.streams[f.StreamID]; {
	case s == nil:
	case s.allCame:
		r.reset(s.id, http2.ErrCodeStreamClosed)
	case int(f.Length) > s.allowed:
		r.reset(s.id, http2.ErrCodeFlowControl)
	default:
		s.allowed -= int(f.Length)
		s.receive(f.Data(), f.StreamEnded())
	}
}

func (r *reader) onPing(f *http2.PingFrame) {
	if !f.IsAck() {
		r.putFrame(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
		r.countRefusal()
	} else if r.pinged != nil && binary.BigEndian.Uint64(f.Data[:]) == r.pings {
		close(r.pinged)
		r.sendPing()
	}
}

func (r *reader) onWindowUpdate(f *http2.WindowUpdateFrame) error {
	if f.StreamID == 0 {
		if r.window += int(f.Increment); r.window > maxWindowBytes {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		r.wakeSender()
	} else if s := r.streams[f.StreamID]; s != nil {
		if s.credit += int(f.Increment); s.window() > maxWindowBytes {
			r.reset(s.id, http2.ErrCodeFlowControl)
		}
		s.wake()
	}
	return nil
}

func (r *reader) onSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	before := r.streamWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			r.streamWindow = int(s.Val)
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSizeLimit(min(s.Val, tableBytes))
		}
		return s.Valid()
	})
	if r.streamWindow > before {
		for _, s := range r.streams {
			s.wake()
		}
	}
	r.putFrame(http2.FrameSettings, http2.FlagSettingsAck, 0)
	r.countRefusal()
	return err
}
