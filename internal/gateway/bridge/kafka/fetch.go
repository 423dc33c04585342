package kafka

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// A fetch may take maxInflation times its size in memory, and one batch more. A record counts for recordBytes more than its own.
	maxInflation = 16
	recordBytes  = 256

	dialTimeout = 10 * time.Second
)

var errInflated = errors.New("too much has been fetched already")

// boundedDecompressor returns the client's own, which can be had with a bound only from a client.
func boundedDecompressor(maxBytes int) (kgo.Decompressor, error) {
	idle, err := kgo.NewClient(kgo.MaxDecompressBatchBytes(maxBytes))
	if err != nil {
		return nil, err
	}
	defer idle.Close()
	return idle.OptValue(kgo.WithDecompressor).(kgo.Decompressor), nil
}

// inflater keeps a small fetch from swelling to gigabytes. When it refuses a batch, the
// client keeps those before it, and fetches the partition again from there.
type inflater struct {
	bounded  kgo.Decompressor
	maxBytes int // Of one batch, and apart from that of its records' overhead.

	mu     sync.Mutex
	credit int // In bytes.
}

// OnBrokerRead implements [kgo.HookBrokerRead].
func (i *inflater) OnBrokerRead(_ kgo.BrokerMetadata, key int16, bytes int, _, _ time.Duration, _ error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if key == kmsg.Fetch.Int16() {
		i.credit = min(max(i.credit, 0)+maxInflation*bytes, maxInflation*fetchBytes)
	}
}

// Decompress implements [kgo.Decompressor].
func (i *inflater) Decompress(batch []byte, codec kgo.CompressionCodecType) ([]byte, error) {
	i.mu.Lock()
	spent := i.credit <= 0
	i.mu.Unlock()
	if spent {
		return nil, errInflated
	}
	records, err := i.bounded.Decompress(batch, codec)
	if countRecords(records)*recordBytes > i.maxBytes {
		return nil, kgo.ErrMaxDecompress
	}
	return records, err
}

// countRecords goes by the length with which each begins.
func countRecords(records []byte) (count int) {
	for ; ; count++ {
		length, n := binary.Varint(records)
		if n <= 0 || length <= 0 || length > int64(len(records)-n) {
			return count
		}
		records = records[n+int(length):]
	}
}

// OnFetchBatchRead implements [kgo.HookFetchBatchRead].
func (i *inflater) OnFetchBatchRead(_ kgo.BrokerMetadata, _ string, _ int32, batch kgo.FetchBatchMetrics) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.credit -= batch.UncompressedBytes + batch.NumRecords*recordBytes
}

func (s *Source) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.DialContext
	if s.TLS != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: s.TLS}).DialContext
	}
	conn, err := dial(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &patientConn{Conn: conn}, nil
}

// patientConn times out only when nothing arrives. The client sets one deadline for a whole answer, which a slow link would never meet.
type patientConn struct {
	net.Conn
	mu      sync.Mutex
	timeout time.Duration // Not positive if there is no deadline, or it is to stay.
}

func (c *patientConn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timeout = time.Until(deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *patientConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if n > 0 && c.timeout > 0 {
		_ = c.Conn.SetReadDeadline(time.Now().Add(c.timeout)) // If it is closed, the next read says so.
	}
	return n, err
}
