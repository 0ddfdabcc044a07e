// Package pgtest runs a PostgreSQL server for a test.
package pgtest

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// nobody runs the server for root, whom it refuses.
const nobody = 65534

// A Server listens on a socket in its own directory.
type Server struct {
	URL string

	t             testing.TB
	programs, dir string
	data          string // the running server's, within dir
}

// Start starts a new server until the test ends. It skips the test unless Debian's PostgreSQL is installed.
func Start(t testing.TB) *Server {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // the pattern is sound
	if len(found) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	dir, err := os.MkdirTemp("", "pg") // a test's own directory is private, and too long for a socket
	if err == nil && os.Geteuid() == 0 {
		err = os.Chown(dir, nobody, nobody)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	s := &Server{URL: "postgres://test@/postgres?host=" + url.QueryEscape(dir), t: t, programs: filepath.Dir(found[len(found)-1]), dir: dir, data: "data"}
	s.run("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C")
	s.control("start")
	t.Cleanup(func() { s.control("stop") })
	return s
}

// Crash ends the server without a checkpoint, and starts it again.
func (s *Server) Crash() { s.control("restart") }

// Standby copies the server, as a standby that gets no later commit. The function ends the server, and has the copy take its address.
func (s *Server) Standby() (failOver func()) {
	standby := *s
	standby.data += "-standby"
	standby.run("pg_basebackup", "--no-sync", "--checkpoint=fast", "--username=test", "--host="+s.dir)
	return func() {
		s.control("stop")
		s.data = standby.data
		s.control("start")
	}
}

func (s *Server) control(action string) {
	s.run("pg_ctl", action, "--mode=immediate", "--timeout=240", "--log=log", "--options=-c listen_addresses= -k "+s.dir)
}

func (s *Server) run(program string, args ...string) {
	cmd := exec.Command(filepath.Join(s.programs, program), append(args, "--pgdata="+s.data)...)
	if cmd.Dir = s.dir; os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", program, err, output)
	}
}
