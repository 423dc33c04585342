package kafka

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/testkit"
)

// answerAsOldBroker knows only Metadata, in a version that has no topic IDs.
func answerAsOldBroker(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
		request := make([]byte, size)
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		var answer kmsg.Response = &kmsg.ApiVersionsResponse{ApiKeys: []kmsg.ApiVersionsResponseApiKey{{ApiKey: kmsg.Metadata.Int16(), MaxVersion: 8}}}
		if own := conn.LocalAddr().(*net.TCPAddr); kmsg.Key(binary.BigEndian.Uint16(request)) == kmsg.Metadata {
			answer = &kmsg.MetadataResponse{
				Brokers: []kmsg.MetadataResponseBroker{{Host: own.IP.String(), Port: int32(own.Port)}}, Topics: []kmsg.MetadataResponseTopic{{Topic: new("fleet")}},
			}
		}
		answer.SetVersion(int16(binary.BigEndian.Uint16(request[2:])))
		body := answer.AppendTo(request[4:8])
		_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
}

// B425.
func TestBugABrokerWithoutTopicIDsIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", testkit.Addr(t))
	testkit.Check(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerAsOldBroker(conn)
		}
	}()
	_, err = Open(t.Context(), Options{Brokers: []string{listener.Addr().String()}, Topics: []string{"fleet"}, Group: "g", Layout: "l", Letters: "l", Log: slog.New(slog.DiscardHandler)})
	if !errors.Is(err, errUnproven) {
		t.Errorf("got %v", err)
	}
}
