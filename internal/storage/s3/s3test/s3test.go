// Package s3test runs a real S3 server, versitygw or SeaweedFS, for a test. In front of it is a
// proxy by which the test can make it slow, deaf or wrong.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	bucket = "tern"
	keyID  = "tern-test"
	// Secret is the secret key of every Server. No log should ever have it.
	Secret = "s3cr3t-of-the-tests"
)

// Env returns the variables that give a process the keys.
func Env() []string { return []string{"AWS_ACCESS_KEY_ID=" + keyID, "AWS_SECRET_ACCESS_KEY=" + Secret} }

var binary = sync.OnceValues(func() (string, error) {
	cmd := exec.Command("sh", "-c", `cd "$(dirname "$(go env GOMOD)")/tools/s3" && go tool -n versitygw`)
	cmd.Stderr = os.Stderr
	path, err := cmd.Output()
	return strings.TrimSpace(string(path)), err
})

// Server has one bucket. It is stopped when its test ends.
type Server struct {
	URL string // Of the bucket.
	Dir string // Where each of its objects is a file. It is empty for SeaweedFS.

	fault atomic.Pointer[period]
}

// Fault answers a request, or leaves that to the real server by calling pass.
type Fault func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter))

type period struct {
	fault Fault
	ended chan struct{}
}

// Start starts a server, and gives this process and its children the keys.
func Start(t testing.TB) *Server {
	t.Helper()
	return start(t)
}

// StartVersionable is Start for a test that calls SetVersioning.
func StartVersionable(t testing.TB) *Server {
	t.Helper()
	return start(t, "--versioning-dir", t.TempDir())
}

// SetVersioning takes "Enabled" or "Suspended".
func (s *Server) SetVersioning(ctx context.Context, status string) error {
	client, err := s.client()
	if err != nil {
		return err
	}
	return client.SetBucketVersioning(ctx, bucket, minio.BucketVersioningConfiguration{Status: status})
}

func (s *Server) client() (*minio.Client, error) {
	host := strings.TrimSuffix(strings.TrimPrefix(s.URL, "http://"), "/"+bucket)
	return minio.New(host, &minio.Options{Creds: credentials.NewStaticV4(keyID, Secret, "")})
}

func start(t testing.TB, flags ...string) *Server {
	t.Helper()
	root := t.TempDir()
	dir := filepath.Join(root, "objects", bucket)
	socket, err := run(t, root, dir, flags)
	if err != nil {
		t.Fatal("starting versitygw:", err)
	}
	s := standBefore(t, "unix", socket)
	s.Dir = dir
	return s
}

// standBefore starts the proxy of a server, and sets the keys.
func standBefore(t testing.TB, network, addr string) *Server {
	for _, variable := range Env() {
		name, value, _ := strings.Cut(variable, "=")
		_ = os.Setenv(name, value) // Not t.Setenv: these never differ, and so do for parallel tests.
	}
	s := new(Server)
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial(network, addr) }
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: "store"})
			r.Out.Host = r.In.Host
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: 64, DialContext: dial},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	s.Set(nil)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		pass := func(w http.ResponseWriter) { proxy.ServeHTTP(w, r) }
		if p := s.fault.Load(); p.fault != nil {
			p.fault(w, r, pass)
		} else {
			pass(w)
		}
	}))
	t.Cleanup(func() { s.Set(nil); front.CloseClientConnections(); front.Close() })
	s.URL = front.URL + "/" + bucket
	return s
}

func run(t testing.TB, root, dir string, flags []string) (socket string, _ error) {
	path, err := binary()
	if err != nil {
		return "", err
	}
	short, err := os.MkdirTemp("", "s3") // A socket's path must be.
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { _ = os.RemoveAll(short) })
	socket, sidecar := filepath.Join(short, "socket"), filepath.Join(root, "sidecar")
	for _, dir := range []string{dir, sidecar} {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return "", err
		}
	}
	argv := []string{path, "--port", socket, "--access", keyID, "--secret", Secret, "--quiet", "--keep-alive", "posix", "--sidecar", sidecar}
	if err := launch(t, root, slices.Concat(argv, flags, []string{filepath.Dir(dir)})); err != nil {
		return "", err
	}
	return socket, awaitListener("unix", socket)
}

// launch starts a server that ends when its input does, and so also if the test is killed.
func launch(t testing.TB, home string, argv []string) error {
	cmd := exec.Command("sh", append([]string{"-c", `"$@" & read -r _; kill -9 $!; wait`, "sh"}, argv...)...)
	cmd.Dir, cmd.Env = home, []string{"HOME=" + home} // So it takes none of this machine's settings.
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	t.Cleanup(func() { _ = input.Close(); _ = cmd.Wait() })
	return nil
}

func awaitListener(network, addr string) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if c, err := net.Dial(network, addr); err == nil {
			return c.Close()
		} else if time.Since(began) > time.Minute {
			return err
		}
	}
}

// Set replaces the fault. Nil is none.
func (s *Server) Set(f Fault) {
	if old := s.fault.Swap(&period{f, make(chan struct{})}); old != nil {
		close(old.ended)
	}
}

// Hang takes requests and keeps them until the next Set, as a frozen store would.
func (s *Server) Hang(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
	if p := s.fault.Load(); p.fault != nil {
		<-p.ended
	}
	pass(w)
}

// Drop breaks every connection.
func Drop(http.ResponseWriter, *http.Request, func(http.ResponseWriter)) { panic(http.ErrAbortHandler) }

// Overloaded asks every caller to slow down.
func Overloaded(w http.ResponseWriter, r *http.Request, _ func(http.ResponseWriter)) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = fmt.Fprint(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
}

// Mute carries out every request, and loses its answer.
func Mute(_ http.ResponseWriter, _ *http.Request, pass func(http.ResponseWriter)) {
	pass(httptest.NewRecorder())
	panic(http.ErrAbortHandler)
}

// Slow delays every request.
func Slow(delay time.Duration) Fault {
	return func(w http.ResponseWriter, _ *http.Request, pass func(http.ResponseWriter)) {
		time.Sleep(delay)
		pass(w)
	}
}

// Garble flips a bit in every piece of an object that is read.
func Garble(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
	if r.Header.Get("Range") != "" {
		w = garbler{w}
	}
	pass(w)
}

type garbler struct{ http.ResponseWriter }

func (g garbler) Write(p []byte) (int, error) {
	wrong := bytes.Clone(p)
	if len(p) > 0 {
		wrong[len(p)/2] ^= 4
	}
	return g.ResponseWriter.Write(wrong)
}

// Files returns the sizes, by path, of the objects whose names have a suffix.
func (s *Server) Files(suffix string) map[string]int64 {
	found := map[string]int64{}
	_ = filepath.WalkDir(s.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) && !strings.Contains(path, ".sgwtmp") {
			if info, err := entry.Info(); err == nil { // Or else it has just been deleted.
				found[path] = info.Size()
			}
		}
		return nil
	})
	return found
}
