// Turns planes into colours with WebGL, in a browser that has no VideoFrame to do it.
import { planeLayout } from "../terms";
import type { Planes } from "../terms";

const vertexShader = `#version 300 es
out vec2 place;
void main() {
  place = vec2(gl_VertexID & 1, gl_VertexID >> 1);
  gl_Position = vec4(2.0 * place.x - 1.0, 1.0 - 2.0 * place.y, 0.0, 1.0);
}`;

// BT.709, in the limited range.
const fragmentShader = `#version 300 es
precision highp float;
uniform sampler2D planes[3];
in vec2 place;
out vec4 colour;
void main() {
  float y = (255.0 * texture(planes[0], place).r - 16.0) / 219.0;
  float u = (255.0 * texture(planes[1], place).r - 128.0) / 224.0;
  float v = (255.0 * texture(planes[2], place).r - 128.0) / 224.0;
  colour = vec4(y + 1.5748 * v, y - 0.1873 * u - 0.4681 * v, y + 1.8556 * u, 1.0);
}`;

export class PlanesPainter {
  private constructor(private readonly gl: WebGL2RenderingContext) {
    this.prepare();
    // Phones take the context away from a page in the background, and give it back only if asked.
    gl.canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    gl.canvas.addEventListener("webglcontextrestored", this.prepare.bind(this));
  }

  static on(canvas: HTMLCanvasElement): PlanesPainter | undefined {
    const gl = canvas.getContext("webgl2", {
      alpha: false,
      antialias: false,
      depth: false,
      preserveDrawingBuffer: true,
    });
    return gl ? new PlanesPainter(gl) : undefined;
  }

  paint({ displayWidth, displayHeight, bytes }: Planes): void {
    const { gl } = this;
    if (gl.canvas.width !== displayWidth || gl.canvas.height !== displayHeight)
      Object.assign(gl.canvas, { width: displayWidth, height: displayHeight });
    planeLayout(displayWidth, displayHeight).planes.forEach(({ offset, width, height }, plane) => {
      gl.activeTexture(gl.TEXTURE0 + plane);
      gl.texImage2D(gl.TEXTURE_2D, 0, gl.R8, width, height, 0, gl.RED, gl.UNSIGNED_BYTE, bytes, offset);
    });
    gl.viewport(0, 0, displayWidth, displayHeight);
    gl.drawArrays(gl.TRIANGLE_STRIP, 0, 4);
  }

  private prepare(): void {
    const { gl } = this;
    const program = gl.createProgram();
    for (const [type, source] of [
      [gl.VERTEX_SHADER, vertexShader],
      [gl.FRAGMENT_SHADER, fragmentShader],
    ] as const) {
      const shader = gl.createShader(type);
      if (!shader) return;
      gl.shaderSource(shader, source);
      gl.compileShader(shader);
      gl.attachShader(program, shader);
    }
    gl.linkProgram(program);
    gl.useProgram(program);
    gl.pixelStorei(gl.UNPACK_ALIGNMENT, 1);
    const units = [0, 1, 2];
    gl.uniform1iv(gl.getUniformLocation(program, "planes"), units);
    for (const unit of units) {
      gl.activeTexture(gl.TEXTURE0 + unit);
      gl.bindTexture(gl.TEXTURE_2D, gl.createTexture());
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_S, gl.CLAMP_TO_EDGE);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    }
  }
}
