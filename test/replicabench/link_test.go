package replicabench

import (
	"context"
	"net"
	"time"

	"github.com/terntables/tern/internal/rpc"
)

// A connection has at most so many chunks on their way in each direction: 4 MiB, as Linux allows by default.
const chunkBytes, chunksInFlight = 64 << 10, 64

// longLink delays what its connections carry by half a round trip each way. It loses nothing, and has no slow start.
type longLink struct {
	rpc.Network
	roundTrip time.Duration
}

func (l longLink) Dial(ctx context.Context, addr string) (net.Conn, error) {
	time.Sleep(l.roundTrip)
	far, err := l.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	near, inner := net.Pipe()
	go l.carry(far, inner)
	go l.carry(inner, far)
	return near, nil
}

func (l longLink) carry(from, to net.Conn) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	// The sender hears that there is room again a whole round trip after it has sent.
	room, flying := make(chan struct{}, chunksInFlight), make(chan chunk, chunksInFlight)
	go func() {
		defer close(flying)
		buffer := make([]byte, chunkBytes)
		for {
			room <- struct{}{}
			n, err := from.Read(buffer)
			if flying <- (chunk{append([]byte(nil), buffer[:n]...), time.Now().Add(l.roundTrip / 2)}); err != nil {
				return
			}
		}
	}()
	for c := range flying {
		time.Sleep(time.Until(c.due))
		if _, err := to.Write(c.bytes); err != nil {
			_ = from.Close()
		}
		time.AfterFunc(l.roundTrip/2, func() { <-room })
	}
	_ = to.Close()
}
