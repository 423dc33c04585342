package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// strangersFillCalls returns the start of an HTTP/2 connection, and calls that are nothing but headers. Each has
// one long binary header some times over. That is an entry of HPACK's table, and so takes one byte on the wire.
func strangersFillCalls(calls, times int, letter string) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0}) // So the refusals are long.
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for i := range calls {
		headers.Reset()
		for _, f := range [][2]string{
			{":method", "POST"}, {":scheme", "https"}, {":authority", "x"},
			{":path", "/google.bigtable.v2.Bigtable/ReadRows"}, {"content-type", "application/grpc"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		for range times {
			_ = encoder.WriteField(hpack.HeaderField{Name: "x-bin", Value: strings.Repeat(letter, 3600)})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: headers.Bytes(), EndHeaders: true, EndStream: true})
	}
	return out.Bytes()
}

func strangersFillMemory(pid int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(text)
	if found == nil {
		return 0
	}
	kib, _ := strconv.ParseInt(string(found[1]), 10, 64)
	return kib << 10
}

// gRPC keeps each refused call, with its headers, until the refusal has been written: 1,024 for each connection.
func TestBugStrangersFillGatewayWithCalls(t *testing.T) {
	testkit.Slow(t)
	strangersFill(t, strangersFillCalls(3000, 8, "A"))
}

// These headers are not base64. gRPC refuses them itself, quotes them, and queues 10,000 refusals for each connection.
func TestBugStrangersFillGatewayWithBadHeaders(t *testing.T) {
	testkit.Slow(t)
	strangersFill(t, strangersFillCalls(10_000, 1, "\xff"))
}

// strangersFill has no token and no certificate. It opens fewer connections than one host's burst, and never reads.
func strangersFill(t *testing.T, calls []byte) {
	alone := struct{ testing.TB }{t} // Not in parallel, since it may take 3 GB.
	r := newRig(alone, local.Options{Secure: true, Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"}})
	server := r.node("server-1")
	calm := strangersFillMemory(server.PID)
	if calm == 0 {
		lacksMemoryReading(t, server.PID)
	}
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}} //nolint:gosec // A stranger has no ca.crt.
	dialer := tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: 10 * time.Second, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { // These keep the kernel from taking many refusals off the server.
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 200)
		})
	}}}
	connections, peak := 0, calm
	for ; connections < 190 && peak < statedBytes*3/2; connections++ {
		conn, err := dialer.DialContext(r.ctx, "tcp", server.Bigtable)
		r.must(err)
		defer func() { _ = conn.(*tls.Conn).NetConn().Close() }()
		_ = conn.SetWriteDeadline(time.Now().Add(2 * time.Second))
		for rest := calls; len(rest) > 0 && err == nil; rest = rest[min(len(rest), 4<<10):] {
			_, err = conn.Write(rest[:min(len(rest), 4<<10)])
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		peak = max(peak, strangersFillMemory(server.PID))
	}
	time.Sleep(5 * time.Second)
	if now := strangersFillMemory(server.PID); now > statedBytes {
		t.Errorf("%d connections with no token, which sent %d KB each, took the server from %d MiB to %d MiB; it may take %d MiB",
			connections, len(calls)/1000, calm>>20, now>>20, statedBytes>>20)
	} else {
		t.Logf("after %d connections the server has %d MiB, and had %d MiB at most", connections, now>>20, peak>>20)
	}
}

// The request ends with a mutation that cannot be parsed, so its refusal tells whether it was decoded.
func TestBugGatewayDecodesLargeWritesBeforeRights(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	const tables, mutations, tableName = "projects/p/instances/i/tables/", 3, 1
	malformed := protowire.AppendBytes(protowire.AppendTag(nil, mutations, protowire.BytesType), []byte{0xff})
	renamed := protowire.AppendString(protowire.AppendTag(nil, tableName, protowire.BytesType), tables+rigTable)
	for name, c := range map[string]struct {
		grants api.Grants
		table  string
		more   []byte
		want   codes.Code
	}{
		"writer":   {api.Grants{Write: []string{rigTable}}, tables + rigTable, nil, codes.Internal},
		"reader":   {api.Grants{Read: []string{rigTable}}, tables + rigTable, nil, codes.PermissionDenied},
		"renaming": {api.Grants{Write: []string{"theirs"}}, tables + "theirs", renamed, codes.PermissionDenied},
		"nameless": {api.Grants{Monitor: true}, "", nil, codes.InvalidArgument},
	} {
		request := &bigtablepb.MutateRowRequest{TableName: c.table, RowKey: []byte(strings.Repeat("k", 4096))}
		for range 100 {
			request.Mutations = append(request.Mutations, new(bigtablepb.Mutation))
		}
		request.ProtoReflect().SetUnknown(append(c.more, malformed...))
		_, err := bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), r.token(name, c.grants))).MutateRow(r.ctx, request)
		testkit.Equal(t, "the code for the "+name+" token", grpcstatus.Code(err), c.want)
	}
}
