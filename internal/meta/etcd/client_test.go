package etcd_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
)

// flipper flips the last bit of a text, the next time that it passes.
type flipper struct {
	io.Writer
	text *atomic.Pointer[string]
}

func (f flipper) Write(p []byte) (int, error) {
	if text := f.text.Load(); text != nil && bytes.Contains(p, []byte(*text)) && f.text.CompareAndSwap(text, nil) {
		p = bytes.Clone(p)
		p[bytes.Index(p, []byte(*text))+len(*text)-1] ^= 1
	}
	return f.Writer.Write(p)
}

func TestBugAnAnswerToAGarbledQuestionIsNotBelieved(t *testing.T) {
	t.Parallel()
	ctx, addr, peer := t.Context(), testkit.Addr(t), testkit.Addr(t)
	member, err := embedded.StartMember(ctx, embedded.MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: addr, AdvertiseClient: addr, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: func() string { return "test" },
	})
	testkit.Check(t, err)
	defer member.Close()
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", testkit.Addr(t))
	testkit.Check(t, err)
	defer func() { _ = l.Close() }()
	var text atomic.Pointer[string]
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			if callee, err := new(net.Dialer).DialContext(ctx, "tcp", addr); err == nil {
				context.AfterFunc(ctx, func() { _ = caller.Close() })
				go func() { _, _ = io.Copy(flipper{callee, &text}, caller); _ = callee.Close() }()
				go func() { _, _ = io.Copy(caller, callee) }()
			}
		}
	}()
	c, err := etcd.Dial([]string{l.Addr().String()}, nil)
	testkit.Check(t, err)
	defer c.Close()
	testkit.Check(t, backoff.Until(ctx, func() error { _, err := c.Txn(ctx, nil, kv.Op{Key: "/tables/t", Value: []byte("v")}); return err }))

	for _, garbled := range []string{"/tables/", "/tables"} {
		text.Store(&garbled)
		if entries, _, err := c.List(ctx, "/tables/"); err == nil && len(entries) != 1 || text.Load() != nil {
			t.Errorf("with %q garbled, the listing is %v", garbled, entries)
		}
		text.Store(&garbled)
		if entry, err := c.Get(ctx, "/tables/t"); err == nil && entry.Revision == 0 || text.Load() != nil {
			t.Errorf("with %q garbled, the key is %v", garbled, entry)
		}
	}
	entries, _, err := c.List(ctx, "/tables/")
	testkit.Check(t, err)
	testkit.Equal(t, "the entries", len(entries), 1)
}
