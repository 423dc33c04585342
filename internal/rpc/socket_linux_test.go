package rpc

import (
	"io"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAHushedSocketIsWokenByOneByteOnceItHasToWait(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("builds with the race detector use plain sockets")
	}
	l, err := TCP{}.Listen("127.0.0.1:0")
	testkit.Check(t, err)
	defer func() { _ = l.Close() }()
	near, err := TCP{}.Dial(t.Context(), l.Addr().String())
	testkit.Check(t, err)
	defer func() { _ = near.Close() }()
	far, err := l.Accept()
	testkit.Check(t, err)
	defer func() { _ = far.Close() }()
	testkit.Check(t, far.SetDeadline(time.Now().Add(time.Minute)))
	for i := range 20 {
		far.(interface{ Hush() }).Hush()
		time.AfterFunc(time.Duration(i%2)*time.Millisecond, func() { _, _ = near.Write([]byte{1}) })
		time.Sleep(time.Duration(1-i%2) * time.Millisecond)
		_, err := far.Read(make([]byte, 100))
		testkit.Check(t, err)
	}
	far.(interface{ Hush() }).Hush()
	testkit.Check(t, near.Close())
	_, err = far.Read(make([]byte, 1))
	testkit.Equal(t, "the end", err, io.EOF)
}
