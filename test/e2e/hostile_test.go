package e2e

import (
	"bytes"
	"context"
	bytesof "encoding/binary"
	"hash/crc32"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/testkit"
)

// This file has clients that send and never read, by docs/formats/protocol.md and by HTTP/2.

// crowd is clients that come back again and again, whatever the server does to them.
type crowd struct {
	ctx     context.Context
	running sync.WaitGroup
	dialled atomic.Int64
}

// add starts n clients that each connect, send the same bytes, and stay a few seconds.
func (c *crowd) add(n int, addr string, message []byte) {
	for range n {
		c.running.Go(func() {
			for c.pause(time.Second) {
				c.visit(addr, message)
			}
		})
	}
}

func (c *crowd) visit(addr string, message []byte) {
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second+testkit.N(4*time.Second))
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return
	}
	c.dialled.Add(1)
	socket := conn.(*net.TCPConn)
	_, _, _ = socket.SetReadBuffer(4<<10), socket.SetWriteBuffer(64<<10), socket.SetLinger(0) // These spare the kernel.
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := conn.Write(message); err == nil {
		<-ctx.Done()
	}
}

func (c *crowd) pause(most time.Duration) bool {
	select {
	case <-time.After(testkit.N(most)):
		return true
	case <-c.ctx.Done():
		return false
	}
}

func nativeCall(method string, request any) []byte {
	const version, call = 8, 1 // With an earlier version, TestAttacksByAClientGetErrorsAndHarmNobodyElse fails.
	payload := slices.Concat(make([]byte, 8), []byte{byte(len(method))}, []byte(method), codec.Marshal(request))
	head := bytesof.LittleEndian.AppendUint32([]byte{version, call}, uint32(len(payload)))
	sum := crc32.Checksum(slices.Concat(head, payload), crc32.MakeTable(crc32.Castagnoli))
	return slices.Concat(bytesof.LittleEndian.AppendUint32(head, sum), payload)
}

// grpcCalls opens a connection and makes the same call on several streams. It sends
// at most the given number of bytes of each, and heeds no flow control.
func grpcCalls(method string, request proto.Message, streams, most int) []byte {
	message, _ := proto.Marshal(request)
	message = append(bytesof.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil) // Writing to memory does not fail.
	_ = framer.WriteSettings()
	for i := range uint32(streams) {
		var headers bytes.Buffer
		encoder := hpack.NewEncoder(&headers)
		for _, h := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "tern"}, {"content-type", "application/grpc"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: headers.Bytes(), EndHeaders: true})
		for piece := range slices.Chunk(message[:min(most, len(message))], 16<<10) {
			_ = framer.WriteData(2*i+1, false, piece)
		}
		if most >= len(message) {
			_ = framer.WriteData(2*i+1, true, nil)
		}
	}
	return out.Bytes()
}
