package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

const change = Method[None, None]("change")

func listenLocally(t *testing.T) net.Listener {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func TestACallerOfTheEarlierVersionIsToldToRebuild(t *testing.T) {
	callAsEarlier(t, 1)
	callAsEarlier(t, 2)
	callAsEarlier(t, 7)
}

func callAsEarlier(t *testing.T, earlierVersion byte) {
	var s Server
	var ran atomic.Bool
	change.Handle(&s, func(context.Context, *None) (*None, error) { ran.Store(true); return nil, nil })
	l := listenLocally(t)
	go s.Serve(t.Context(), l)
	socket, err := TCP{}.Dial(t.Context(), l.Addr().String())
	testkit.Check(t, err)
	defer func() { _ = socket.Close() }()
	head := append(make([]byte, nameAt-1), byte(len(change)))
	testkit.Check(t, newConn(socket).writeFrameOf(earlierVersion, frameCall, head, []byte(change), codec.Marshal(None{})))

	answer, err := io.ReadAll(socket)
	testkit.Check(t, err)
	var refusal errs.Error
	testkit.Check(t, codec.Unmarshal(answer[headerBytes:], &refusal))
	if answer[0] != earlierVersion || frameType(answer[1]) != frameGoodbye || !refusal.Kind.Final() || !strings.Contains(refusal.Message, "rebuild") || ran.Load() {
		t.Errorf("the answer is %q, and the handler has run: %t", answer, ran.Load())
	}
}

// Its caller may then try another node, and knows that nothing was changed.
func TestANodeOfTheEarlierVersionIsUnreachable(t *testing.T) {
	callEarlierNode(t, 1)
	callEarlierNode(t, 2)
	callEarlierNode(t, 7)
}

func callEarlierNode(t *testing.T, earlierVersion byte) {
	l := listenLocally(t)
	go func() {
		if socket, err := l.Accept(); err == nil {
			defer func() { _ = socket.Close() }()
			_ = newConn(socket).writeFrameOf(earlierVersion, frameGoodbye, codec.Marshal(errs.New(errs.Corrupt, "another protocol")))
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	pool := NewPool(TCP{})
	defer pool.Close()
	if _, err := change.Call(t.Context(), pool, l.Addr().String(), &None{}); !errors.Is(err, ErrEarlierVersion) || !errs.Is(err, errs.Unreachable) {
		t.Errorf("got %v", err)
	}
}
