package etcd

import (
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
)

// Compression is gRPC's name for the one that every client here accepts. Only members use it, for what all nodes read.
const Compression = "tern-zstd"

// compressionWindow bounds the memory that one message takes at each end.
const compressionWindow = 256 << 10

func init() { encoding.RegisterCompressor(new(compressor)) }

type compressor struct{ writers, readers sync.Pool }

func (*compressor) Name() string { return Compression }

func (c *compressor) Compress(to io.Writer) (_ io.WriteCloser, err error) {
	w, _ := c.writers.Get().(*zstd.Encoder)
	if w == nil {
		w, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindow))
		if err != nil {
			return nil, err
		}
	}
	w.Reset(to)
	return pooledWriter{w, &c.writers}, nil
}

func (c *compressor) Decompress(from io.Reader) (_ io.Reader, err error) {
	r, _ := c.readers.Get().(*zstd.Decoder)
	if r == nil {
		if r, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindow)); err != nil {
			return nil, err
		}
	}
	return &pooledReader{r, &c.readers}, r.Reset(from)
}

type pooledWriter struct {
	*zstd.Encoder
	pool *sync.Pool
}

func (w pooledWriter) Close() error {
	defer w.pool.Put(w.Encoder)
	return w.Encoder.Close()
}

type pooledReader struct {
	decoder *zstd.Decoder // Nil once it is back in the pool.
	pool    *sync.Pool
}

func (r *pooledReader) Read(p []byte) (int, error) {
	if r.decoder == nil {
		return 0, io.EOF
	}
	n, err := r.decoder.Read(p)
	if err == io.EOF {
		r.pool.Put(r.decoder)
		r.decoder = nil
	}
	return n, err
}
