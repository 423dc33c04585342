package kafka

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/testkit"
)

// leaderThat is a broker that answers the nth fetch so. For nil it announces an answer that is too large.
func leaderThat(t *testing.T, fetched func(n int64) *kmsg.FetchResponse) *leader {
	listener, err := net.Listen("tcp", testkit.Addr(t))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var fetches atomic.Int64
	serve := func(conn net.Conn) {
		defer func() { _ = conn.Close() }()
		for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
			request := make([]byte, size)
			if _, err := io.ReadFull(conn, request); err != nil {
				return
			}
			var answer kmsg.Response = &kmsg.ApiVersionsResponse{ApiKeys: []kmsg.ApiVersionsResponseApiKey{
				{ApiKey: kmsg.Metadata.Int16(), MaxVersion: 8}, {ApiKey: kmsg.Fetch.Int16(), MaxVersion: 11},
			}}
			switch own := conn.LocalAddr().(*net.TCPAddr); kmsg.Key(binary.BigEndian.Uint16(request)) {
			case kmsg.Metadata:
				answer = &kmsg.MetadataResponse{Brokers: []kmsg.MetadataResponseBroker{{Host: own.IP.String(), Port: int32(own.Port)}}}
			case kmsg.Fetch:
				if answer = fetched(fetches.Add(1)); answer.(*kmsg.FetchResponse) == nil {
					_, _ = conn.Write(binary.BigEndian.AppendUint32(nil, maxAnswerBytes+1))
					continue
				}
			default:
			}
			answer.SetVersion(int16(binary.BigEndian.Uint16(request[2:])))
			body := answer.AppendTo(request[4:8])
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	client, err := kgo.NewClient(kgo.SeedBrokers(listener.Addr().String()), kgo.BrokerMaxReadBytes(maxAnswerBytes))
	testkit.Check(t, err)
	t.Cleanup(client.Close)
	return &leader{prober: prober{client: client}, partition: partition{"fleet", 0}, silent: new(sync.Map)}
}

// B1200.
func TestBugAProbeTakesAMessageThatIsTooLargeAsLacking(t *testing.T) {
	l := leaderThat(t, func(int64) *kmsg.FetchResponse { return nil })
	for range 2 {
		_, err := l.positionAt(t.Context(), 5)
		testkit.Check(t, err)
	}
}

// B1201.
func TestBugAProbeWaitsOutAQuota(t *testing.T) {
	l := leaderThat(t, func(n int64) *kmsg.FetchResponse {
		if n < 3 {
			return &kmsg.FetchResponse{ThrottleMillis: 1}
		}
		part := kmsg.FetchResponseTopicPartition{ErrorCode: kerr.OffsetOutOfRange.Code}
		return &kmsg.FetchResponse{Topics: []kmsg.FetchResponseTopic{{Topic: "fleet", Partitions: []kmsg.FetchResponseTopicPartition{part}}}}
	})
	_, err := l.positionAt(t.Context(), 5)
	testkit.Check(t, err)
}

// B1202.
func TestBugTheLeaderOfTheLatestEpochIsAsked(t *testing.T) {
	says := func(leader, epoch int32) kmsg.MetadataResponseTopic {
		return kmsg.MetadataResponseTopic{Topic: new("fleet"), Partitions: []kmsg.MetadataResponseTopicPartition{{Leader: leader, LeaderEpoch: epoch}}}
	}
	leaders := prober{}.latestLeaders([]kmsg.MetadataResponseTopic{says(1, 0), says(2, 1), says(1, 0)})
	testkit.Equal(t, "the leader", leaders[partition{"fleet", 0}].broker, 2)
	testkit.Equal(t, "the leaders once there is none", len(prober{}.latestLeaders([]kmsg.MetadataResponseTopic{says(1, 0), says(-1, 1)})), 0)
}
